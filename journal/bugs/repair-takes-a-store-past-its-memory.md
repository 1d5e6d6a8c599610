# Repair took a store past its memory, and known meters were then refused

**Found by** the tester of limits, a model.

**How it showed.** Of six stores in three zones, one died. Its zone's other store got all its groups, and took 573 MiB of its 512. With a smaller fleet that store was `full`, and each move of a range had known meters refused.

**Cause.** The planner asked only whether a copy fits the disk. It also moved ranges onto groups that refuse even known meters.

**Fix.** A store gets a group only if the tables of its meters stay within 95% of their limit, counting the copies on their way, or no fuller than on the group's own stores. Without the second, as a tester found, a store at its limit could not be replaced by its like. Otherwise repair takes another zone, or status says `repair_blocked`.
A store that is 7% over its limit is given no range, and ranges leave a group that lacks a member only if the other stores have the memory.

**Test.** `TestRepairPutsNoGroupOnAStoreThatLacksTheMemory`, which fails without the fix.

**Cost.** Where no store has room, a group stays at two replicas until one is added or the meters are fewer.
