# Tags and measurements

A cluster keeps one series for each meter. It used to drop every other tag, and the measurement. Three phases at one time became one point, and a modem's 3.6 V a dip
in the meter's voltage, both with a 204. Now each tag needs a setting, and the cluster takes one measurement name unless it is told more.

| Question | Choice | Against |
|---|---|---|
| How does a router know that a refusal is final? | It refuses first, and asks control afterwards, at most four times a second. If the settings differ or control is silent, the lines need a retry | Holding the lines and parsing them again keeps the body's memory, and could reorder lines for one point. The age of the last update proves nothing after a pause |
| Who names the first measurement? | The first valid line, through control, before its body is started | Each router by itself would let two names in. The price is that a cluster's first line needs control |
| How do rows of a file pass? | The name `_` stands for none | A query parameter would have to pass through every client and cannot be mixed in one batch |
| How is an older cluster told from a new one? | Its stored settings have no list at all, and an empty list is always written as `[]` | A migration entry would leave a time in which routers refuse what they took before |
| Where is the list of dropped names? | In the settings, 64 of each kind at most | In the routers' reports it would be lost at each restart, and unknown without control |

A field tag changes what a field's name means, so each suffix that some field has gets its own table of names and shapes. Lines cannot make that list grow.
[The parser's entry](line-parser.md#tags-that-must-be-judged-and-a-tighter-shape) has the costs.

I first let a change of any setting conflict with a claim that had come between reading and writing. A change that leaves the three lists alone now keeps what control has learned.
