# When may a new group take points?

## The problem

Seeds 200820 and 1000200452 of `157ca64c` ended with a group that waited for an operator, after the loss of only one store. Control had founded the group on a store that had died 2 s before.
The other two elected a leader, and control marked the group *live*, which lets a scheme name it. One of them restarted within 0.2 s, before the first list of witnesses was committed.
With no witnesses it needed both its peers for its proof, and one was gone for good.

Our first answer was to write that window into the promises, and to excuse it in the trial (`4c6f8cec`, `5a946d42`). That mended nothing, and both are undone.

## Options

| Option | Outcome |
|---|---|
| The founders start with the list in their first checkpoint | Not built. A witness proves nothing until a leader has given it a record, so a window would remain. Control would also have to store the first list, for founders that start late |
| A proof accepts the record that is offered ahead of the list | Not built. It changes the rules of safety, and the model leaves that record out |
| A leader takes no write before its list | Not built. The group would be empty, but control could not know that, and so could not rebuild it |
| **A group is live only once its leader reports a committed list** | Kept. Control already rebuilds a group that stalls before it is live, since that has no points. Consensus and the formats are unchanged |

A group that can have no witnesses is live at its first election, as before. Control tells that from "none chosen yet" by asking the planner whether any choice is outstanding, since it makes only 64 in a round.

## Results

- The directed test kills one founder, slows the witnesses' disks, and restarts the leader at 49 moments after its election. 20 of them stalled for good, and none does now.
- Any change to forming a cluster gives a seed another history. So I replayed both seeds on `157ca64c` with the rule applied only to the groups founded later. Both pass, with the stalled groups rebuilt.
  My first replay applied it to one group, and the second seed then failed on another that had been founded beside it.
- 500 seeds of four kinds of trial passed on `6bf61875`.
- `init` on a busy machine took 0.78, 0.96 and 1.02 s, where it took 0.73, 0.77 and 0.80. The new build lacked its profile.
