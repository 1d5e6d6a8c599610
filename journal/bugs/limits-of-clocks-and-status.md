# Admitted limits of control that were looked at again

The first three came from the journal and the manual. The others were leads of the tester who checked the record of requests, a model. Only the last is fixed.

| Limit | What was tried or found |
|---|---|
| Most of control's clocks are wrong for over an hour, and are believed | Never believing them would leave a cluster that was formed with wrong clocks, or stopped for a week, wrong for good. From inside, a long stop and a jump ahead are the same. Only a source of time outside the cluster could tell |
| Most of control's clocks are ahead for over 8 s, and scheme changes then wait for that time | A horizon that a router has seen cannot be taken back. It could refuse to follow control where most other nodes disagree. But then a cluster whose control alone has the right time would refuse live points, which is worse than a late scheme, and with control on the stores those are most nodes anyway. This was reasoned, and not built |
| A timeline near its limit takes over 1 GB as one JSON text | Not tried. It needs a view file and a checkpoint that are written in parts |
| A store that is up, but cut off from its peers, is never replaced | Not built. Reports do not show the progress of a long copy, so control could not tell such a store from one that is catching up. Status has `replicas_short` |
| Three nodes with all roles refused writes across one cut link | The handovers for stores that routers cannot reach mend this too. `TestThreeNodesWithAllRolesGetByWithOneLinkCut` guards it |

`test/known/store-cut-off-from-its-peers-is-never-replaced.py` shows the store that is not replaced. `test/known/long-timeline-takes-a-gigabyte-to-load.py` shows the long timeline, at 1.5 GB. The promises state the two limits of clocks.
