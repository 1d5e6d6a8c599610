# What a node knows of its peers

`member.Agent` had 100 methods, and kept what it knew of a store in five maps behind separate locks. Calls to leaders are now `groupcall`, with one record for each store and one for each group. `Agent` has 80 methods. The logs of 19 simulated seeds did not change.

We meant to put the patience with slow disks in the store's record too. It stayed with the group, because a group is slow when any store that it waits for is, and a quick answer from another group of the same leader would end the patience.

## A store that is stopped for a part of each second

`TestAStoreThatAnswersSlowlyGivesUpWhatItLeads` failed after a change that could not touch it. Over 24 seeds it failed on 9 without that change and on 15 with it, so its one seed had been lucky.
The store is paused for 250 of every 280 ms. Its mean wait lay at the very bound of three times the usual one, so the router named it only now and then, and on some seeds it still led after 70 s.

A leader is now also slow if a quarter of its answers are late. Seeds with a wait over 200 ms went from 11 of 24 to 2. The other failures were waits of 101 to 107 ms, from the second round that a write then took while a member was away.
