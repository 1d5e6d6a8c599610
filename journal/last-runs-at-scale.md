# Does the finished code hold on separate machines?

## Questions

[Earlier runs](separate-machines.md) left these. One machine cannot answer them, since it has no packets that cost a core's time, no uneven hosts, and no way to drop a real disk's unsynced writes.

| Question | Smallest cluster |
|---|---|
| Do power cuts that drop unsynced writes lose anything, with the new window, late points and edits? | 5 stores, 2 routers, a cold store and a client |
| Does small reads' larger share end their starving under collectors' traffic, and what does it cost writes? | `heat-collectors.plan`: 39 servers and a spare |
| Does the final code meet `heat.plan`'s goal with each kind of traffic? | 24, 24 and 39 servers |
| With scattered ids a request waits for the slowest of 120 stores. Do the same cores meet the gate as fewer, larger nodes? | About 200 cores |
