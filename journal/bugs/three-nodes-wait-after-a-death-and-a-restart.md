# Two of three nodes waited for an operator after a restart

**Found by** the tester of what the journal admits, a model.

**How it showed.** One of three nodes was dead, and another restarted. The two served nothing until `recover`.

**Cause.** A group with no node outside it had no witness, so a replica that started needed both peers.

**Fix.** While a member of such a group is down, control makes the cold store its witness. A witness only keeps a maximum, so each state is the name of an empty object, and a listing reads them.
A leader puts the cold store on its list only once that holds its record. Control takes it off when the member is back, or when a store cannot use it. Its name changes with its URL, since a copied bucket may lack the last records.

**Test.** `cold_witness_test.go` in the trials. The model has a witness that comes and goes, with an old disk or an old witness.

**Cost.** While a member is down, each group lists the cold store every 5 s.

**What is left.** A restart within about 4 s of the death still waits, and so does a power cut that kills one of three nodes, or any such restart with no cold store.
If two nodes may go on without the third and tell nobody, then the third beside an old disk looks like a cluster that never went on. The model fails in just that way if one peer's answer is a proof.
No other rule can help: in `TestWhichSurvivorsOfAPowerCutCanRuleOutALostWrite` the model commits a write, and then has both survivors and the cold store just as they were at the start.
A cold store that was always a witness would close this. But every failover would then wait for it, and it often runs on one of the three.
`test/fixed/power-cut-that-kills-one-of-three-nodes-needs-an-operator.py` shows the wait, and is expected to fail.

**A bug of the first fix.** Its tester found that a slow or full cold store stayed the witness, so that an election stopped the two sound nodes. Repeated records only listed, and a late answer was no failure.
Each store now rewrites one object every 4 to 5 s, and reports the cold store unless that takes under a second. A versioned bucket keeps an empty version of each.

**A second one.** The tester with a record of requests, a model, stopped the cold store and stalled the two nodes in turn. They served nothing until it was back.
It was the only witness, so every election needed it, and only an elected control could take it off.
The members that are up are now witnesses beside it. The two are a write quorum, and each has a read quorum in the other and the cold store. No rule of the proofs changed.
The model holds for such a list, also when it goes again (15 million states, run once). `TestTwoOfThreeBareNodesElectLeadersAsTheColdStoreFails` fails without the fix.

**Since fixed,** by [a trade with the cold store](../a-live-majority.md).
