# Where the time goes

## The question

The main job is 40 million meters with serial-number ids, through 60 routers, in a heatwave. On one machine a packet costs next to nothing, all cores are alike, and none is stolen.
So only separate machines can show how a write's wait divides among routers, stores, disks and the network, and which machines make its tail. The smallest cluster that has the job's 60 routers is `tools/scale/main.plan`, with 100 hosts.
