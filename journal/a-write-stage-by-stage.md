# A write, stage by stage

## The question for separate machines

With scattered ids a request of 5,000 points takes 96 ms on 24 one-core hosts, and its typical call 22. Where does the rest go, and which way of
coordinating routers and leaders shortens it? One machine cannot say, since a packet costs it a twentieth as much, and its cores do not stall one by one.
The smallest cluster that has the effect is that of `heat-scattered.plan`: 15 stores, 9 routers and 3 generators.

The same holds for the main job, whose 58 windows were all late. That needs the 107 hosts of `main.plan`, since its cost is the messages of 60 routers to 30 stores.
