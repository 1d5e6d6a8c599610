# Journal

One entry for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. Figures here are those of their
day, and a command that comes with a commit belongs to that commit. [The manual](../docs/architecture.md) describes the present.
[The first release's figures](first-release/README.md) are kept here too. [bugs/](bugs) has an entry for each bug: who found it, its cause, its fix and its test.

## Overload, scale and cost

| Entry | Question |
|---|---|
| [where-the-time-goes](where-the-time-goes.md) | Where does the main job's time go at full size, on separate machines? |
| [a-write-stage-by-stage](a-write-stage-by-stage.md) | Where does one write wait, and which of a dozen ways to coordinate it helps? |
| [bytes-sent](bytes-sent.md) | Which bytes need a store not send, and why did the glossary of ids go? |
| [uneven-routers](uneven-routers.md) | Why did 60 uneven routers on a few cores fall behind? |
| [overload-again](overload-again.md) | What still makes an overload outlast its cause? |
| [lost-time-or-more-load](lost-time-or-more-load.md) | How does a leader tell a stolen core or a slow link from a surge? |
| [interfaces](interfaces.md) | How long does each interface take, against the releases? |
| [cold-lists](cold-lists.md) | Why did lists of meters take minutes in short cold windows? |
| [check-speed-tests](check-speed-tests.md) | Did the work on speed weaken any test? |
| [cold-store-parts](cold-store-parts.md) | How does the cold store outgrow one host's link? |
| [a-thousand-machines](a-thousand-machines.md) | Does the brief's cluster hold the gate, and what binds? |
| [robbed-routers](robbed-routers.md) | What should a node do whose host takes much of its time? |
| [full-stores](full-stores.md) | Why did reads starve and writes stall on full one-core stores? |
| [stragglers](stragglers.md) | What does a call wait for when it misses its phase of the beat? |
| [relays](relays.md) | How do 60 routers call every leader without filling its core with messages? |

## Losses, by their cause

| Entry | Question |
|---|---|
| [backlog-and-the-disk](backlog-and-the-disk.md) | A backlog that did not give way on the disk |
| [backlog-at-full-size](backlog-at-full-size.md) | What limits a backlog of 4 million meters, and a cheaper comparison |
| [recovering-imports](recovering-imports.md) | How are forgotten imports, labels and exchanges found, and how do they come back? |
| [the-cold-store-as-everyones-witness](the-cold-store-as-everyones-witness.md) | How does a group of any size outlive a power cut? |
| [an-answer-has-one-moment](an-answer-has-one-moment.md) | How does one answer keep to one view and one version of the labels? |
| [energy-says-what-it-lacks](energy-says-what-it-lacks.md) | How does a bill show its gaps and its guesses? |
| [memory-before-reading](memory-before-reading.md) | How does every reader keep within a router's memory? |
| [in-sync](in-sync.md) | How is one old disk made harmless, and when must a group wait? |
| [a-live-majority](a-live-majority.md) | How does a live majority go on after a power cut? |
| [pledges-on-proof](pledges-on-proof.md) | How do pledges, and control's start, do without timers? |
| [wrong-clocks](wrong-clocks.md) | How is data kept from ageing by a wrong clock, however long that lasts? |
| [late-uploads](late-uploads.md) | How does a late upload bring back no erased value? |
| [ask-first](ask-first.md) | Where does an order ask, in place of guessing: backups and deletes, tickets, loans and `--max-age`? |
| [record-of-orders](record-of-orders.md) | How does `recover` neither forget an order nor obey a drill's? |
| [commands-refuse](commands-refuse.md) | What do `restore`, `recover` and `init` do where they used to guess? |
| [roll-call](roll-call.md) | How is the other side of a recovery fenced? |
| [repair-reads-what-survives](repair-reads-what-survives.md) | How does repair do without one fragile record? |
| [retired-names](retired-names.md), [folded-request-ids](folded-request-ids.md) | How are a retirement, and a request's answer, kept for good? |
| [ordinary-files](ordinary-files.md) | Which ordinary files were misread, and what rule reads each kind? |
| [no-fix](no-fix.md) | Which known issues really have no fix? |
| [check-format-3](check-format-3.md) | What did clients see of all this, by a checker that wrote none of it? |

## Late points

| Entry | Question |
|---|---|
| [late-points](late-points.md) | Where does a point go that is days late, and what does it cost? |
| [unusual-points](unusual-points.md) | Can a late or resent point cost twice a fresh one? |
| [annexes-in-the-bucket](annexes-in-the-bucket.md) | How do late points reach the bucket and backups, and come back? |
| [change-feed](change-feed.md) | How does a consumer get every reading once? |
| [kafka](kafka.md) | How are Kafka and JSON taken without Telegraf? |
| [brokers](brokers.md) | How is a message from MQTT or Kafka confirmed only once it is stored? |
| [deep-backlog](deep-backlog.md) | A deep backlog |
| [postings-in-flight](postings-in-flight.md) | Late points under slow syncs, and conflicts as a leader fails |

## Speed, failures and a full cluster

| Entry | Question |
|---|---|
| [earlier-figures](earlier-figures.md) | What did earlier releases measure, that has not been measured again? |
| [added-fields](added-fields.md) | Adding fields to a running cluster |
| [batched-reads](batched-reads.md) | How should a query read pages that are not cached? |
| [block-costs](block-costs.md) | What a point costs in blocks, and what reading it costs |
| [bucket-upkeep](bucket-upkeep.md) | A shared bucket, and upkeep that follows what changed |
| [bulk-export](bulk-export.md) | Each row in exactly one file |
| [check-new-window](check-new-window.md) | Checking the new window, summaries, reads, failover and repair |
| [choosing-witnesses](choosing-witnesses.md) | Which waits of the in-sync rule were needless? |
| [collectors](collectors.md) | What small requests still cost |
| [failing-disks](failing-disks.md) | Repair that does not need the failing disk |
| [reads-in-turn](reads-in-turn.md) | Single meters beside lists and streams, and who pays for fetching |
| [fair-reads](fair-reads.md) | One queue for reads, and all stores at once |
| [giving-way](giving-way.md) | A store that half fails |
| [lost-94](lost-94.md) | An audit that missed 94 points |
| [handover-turns](handover-turns.md) | A backlog that never went cold, and the keeper's parts |
| [going-cold-on-a-slow-disk](going-cold-on-a-slow-disk.md) | Going cold on a slow disk |
| [levelling-disks](levelling-disks.md) | A new store takes over stored bytes |
| [a-query-is-a-value](a-query-is-a-value.md) | One plan in place of a method for each question |
| [limited-tokens](limited-tokens.md) | How does a token see only its own meters, and only while they are its own? |
| [sql-wrapper](sql-wrapper.md) | Where Go runs beside PostgreSQL, and how aggregates and joins reach the stores |
| [sql-front](sql-front.md) | How does each SQL connection read with its own token, and do nothing else? |
| [promql-on-the-stores](promql-on-the-stores.md) | PromQL with the labels, evaluated where the data is |
| [promql-over-a-fleet](promql-over-a-fleet.md) | PromQL over more meters than its engine holds |
| [records](records.md) | What a router sends a leader |
| [repair-speed](repair-speed.md) | How fast a replica is copied |
| [replay-after-a-stop](replay-after-a-stop.md) | What binds after a stop of all nodes? |
| [rosters](rosters.md) | Finding the fleet's latest readings without reading the week |
| [summaries](summaries.md) | A format of their own for summaries |
| [thousand-processes](thousand-processes.md) | A thousand nodes on one machine, through a cut zone |
| [wide-blocks](wide-blocks.md) | How do blocks hold 64 fields, when most meters have three? |
| [words](words.md) | How does a point get from a leader to its first block? |
| [a-full-cluster](a-full-cluster.md) | The fleet's questions, at several sizes |
| [bugs-after-faults](bugs-after-faults.md) | Seven bugs at the edges of failover |
| [page-without-progress](page-without-progress.md) | A page that did not move on |
| [restarts-without-control](restarts-without-control.md) | Which stores may pledge after a restart, while control is down? |
| [separate-machines](separate-machines.md) | What holds writes up on one-core machines, with the new window? |
| [sheets-from-routers](sheets-from-routers.md) | Who should make the sheets? |
| [small-queries](small-queries.md) | Why a small query costs a millisecond |
| [start-from-outlines](start-from-outlines.md) | How soon can a cluster take points after every node is killed? |
| [traffic-rows](traffic-rows.md) | Is any kind of traffic worse off than in the last release? |
| [uplink](uplink.md) | A return that fills the leader's link |
| [write-budget](write-budget.md) | Where does a point's time go, and what is left to remove? |
| [the-whole-fleet](the-whole-fleet.md) | How many cores does the whole fleet need? |
| [after-the-seal](after-the-seal.md) | What do sealing and going cold cost, in time and memory? |
| [missed-sendings](missed-sendings.md) | Why was collectors' p99 two steps long? |
| [resent-ranks](resent-ranks.md) | Why is a resent point so dear? |
| [zone-cuts](zone-cuts.md) | A zone that takes routers with it, and its return |
| [failover-at-the-peak](failover-at-the-peak.md) | Faults at the peak, on quiet cores |
| [return-after-a-short-cut](return-after-a-short-cut.md) | Why does a zone's return after a short cut cause a storm? |
| [last-runs-at-scale](last-runs-at-scale.md) | Does the finished code hold on separate machines? |
| [spare-time](spare-time.md) | When does a lead move for the processor's sake? |
| [feeding](feeding.md) | Who feeds a follower that lags, and how fast? |

## Edits and feeders

| Entry | Question |
|---|---|
| [backdated-scheme](backdated-scheme.md) | Spreading the time before the first split |
| [cold-rewrites](cold-rewrites.md) | Changing cold time by rewriting it |
| [edits](edits.md) | Corrections and erasure |
| [energy](energy.md) | Energy that is the same hot, cold and across a cutover |
| [register-rule](register-rule.md) | The rule for registers, on a million meters |
| [breaks](breaks.md) | Breaks: one rule, and declared facts in place of guesses |
| [import-speed](import-speed.md) | What an imported row costs |
| [labels](labels.md) | Labels with dates |
| [exchanges](exchanges.md) | Where exchanges and facts are kept |
| [history](history.md) | Where are the values kept that a correction replaces? |
| [shelf](shelf.md) | Where do the ids of five million erased meters go? |
| [reads-under-edits](reads-under-edits.md) | Reads beside many edited meters |
| [check-edits](check-edits.md) | Checking imports, corrections, erasure and labels |
| [check-final](check-final.md) | What did the last check of the finished code run, and find? |
| [check-format-5](check-format-5.md) | What broke where doubts, orders, backups and exchanges meet, and are the changed tests as strict? |
| [check-sql-and-access](check-sql-and-access.md) | Are SQL, limited tokens and the new marks of energy right, and which eased limits came back? |
| [check-overload](check-overload.md) | What did clients see of the new door, scheduler, relays, front and plan, and are the changed tests as strict? |
| [check-release](check-release.md) | What did the last fault runs, seeds and scripts show, is the history of a reading right, and are the changed tests as strict? |

## Structure

| Entry | Question |
|---|---|
| [format-3](format-3.md) | A rolling upgrade, or one stop of all nodes? |
| [splitting-consensus](splitting-consensus.md), [splitting-the-cold-tier](splitting-the-cold-tier.md) | How were the largest types split, and how do we know that nothing changed? |
| [entries-and-recovery](entries-and-recovery.md) | How can no reader of the log skip a kind of entry? |
| [entries-off-the-beat](entries-off-the-beat.md) | Which of replication's packets are worth saving? |
| [peer-health](peer-health.md) | What does a node know of its peers, in one place? |

## Changing the partitions

| Entry | Question |
|---|---|
| [threshold-research](threshold-research.md) | How do other systems choose, agree and publish a threshold, and what did we take from them? |
| [horizon-rule](horizon-rule.md) | A lead alone, or pledges that keep writes going without control? |
| [old-schemes](old-schemes.md) | How do three years of schemes stay out of every node's memory? |
| [autopilot](autopilot.md) | How is a heatwave told from noise, and how much should move? |
| [write-front](write-front.md) | How many stores should take live points, and which? |
| [planner-restraint](planner-restraint.md) | How does the planner keep from making a fault worse? |
| [clocks](clocks.md) | How long must a wrong clock last before anything follows it? |
| [strangers](strangers.md) | How are another cluster, and control on old disks, recognised? How does a long timeline travel? |
| [group-placement](group-placement.md) | A few long-lived Raft groups or one for each partition, and on which stores? |

## The path of a point

| Entry | Question |
|---|---|
| [line-parser](line-parser.md) | A library's parser or our own, and rows or columns in a batch? |
| [series-settings](series-settings.md) | When is a refusal of a tag final, and who names the first measurement? |
| [socket-loop](socket-loop.md) | How does a router read thousands of small writes cheaply, and share itself among their senders? |
| [packed-ids](packed-ids.md) | How few bytes can a scattered id take in the log? |
| [router-batching](router-batching.md) | When does a router call, wait or refuse? |
| [beat](beat.md) | How do small requests become cheap, and how much may a router have in flight? |
| [pools](pools.md) | How does a router tell senders that wait for their answers from a proxy's? |
| [door](door.md) | Where is a write admitted or refused, and how much may be in flight? |
| [collapse](collapse.md) | Why did an overload last after its cause had gone? |
| [the-fall](the-fall.md) | Why did one killed store cost two thirds of the throughput? |
| [write-path](write-path.md) | What stalled live writes, how do nodes send fewer messages, and what defends each mechanism? |
| [saturated-router](saturated-router.md) | What should a router do when refusing a body costs as much as storing it? |
| [real-machines](real-machines.md) | What did separate machines show, that one machine had not? |
| [one-ledger](one-ledger.md) | How are processor time and memory granted, by counting? |
| [headroom](headroom.md) | Would the cluster bear a lost zone, or a heatwave? |
| [scheduler](scheduler.md) | How does a store share the time that live writes leave? |
| [bounded-searches](bounded-searches.md) | How does a node find leaders, pledges and control without flooding anyone? |
| [restart-and-failover](restart-and-failover.md) | Why did a restart refuse points, a new leader idle, and an overload starve some batches? |
| [fan-out](fan-out.md) | How do scattered ids reach hundreds of groups from small machines? |
| [replica-host](replica-host.md) | How does a node host its Raft groups, and survive an empty, old or damaged disk? |
| [resting-replica](resting-replica.md) | How many replicas should apply the log? |
| [last-copies](last-copies.md) | What happens to a replica that is in doubt, and when is a loss known? |
| [doubts](doubts.md) | What does an answer say where the cluster cannot know whether it is right? |
| [write-ahead-log](write-ahead-log.md) | Which of four ways to write a log costs least, and how is a torn tail told from damage? |
| [open-window](open-window.md) | Are the last 15 minutes kept in memory, or in sorted runs on disk? |
| [hot-path](hot-path.md) | Where do a point's nanoseconds go in the hot tier? |
| [memtable](memtable.md) | Do fresh points lie by partition, by arrival or by meter? |
| [fresh-memory](fresh-memory.md) | What does a fleet that is all new cost, and how much of that can wait? |
| [run-shipping](run-shipping.md) | Does every replica flush, or copy the leader's runs, and what do those files do to the log's syncs? |
| [meter-table](meter-table.md) | What does a replica remember of meters that moved, or after a restart? |
| [frames](frames.md) | How does the open window hold its points, and how does a replica open warm? |
| [steady-state](steady-state.md) | What does a point cost with every stage running? |
| [recall](recall.md) | What should a resent, overtaken or late point cost? |
| [passes](passes.md) | Which of a point's passes can be made fewer, or smaller? |
| [cost-at-the-release](cost-at-the-release.md) | Why had writes become dearer, and what does the release cost? |
| [cost-of-format-6](cost-of-format-6.md) | What do the fixes of format 6 cost a write, and a query of energy? |
| [outage-gaps](outage-gaps.md) | Where does a store's memory go after an outage? |
| [per-point](per-point.md) | How does a point get cheap enough for four cores? |
| [block-codec](block-codec.md) | Which of six coders, and how do blocks merge without decoding? |
| [block-shipping](block-shipping.md) | Does every replica build its blocks, or copy the leader's? |
| [one-catalog](one-catalog.md) | What says which files a group has, and when may a replica drop what a block was made from? |
| [layers](layers.md) | How is time sealed while it is still open? |
| [backup](backup.md) | What must a bucket keep to make a cluster again, and how does a restored group get its first state? |
| [shared-bucket](shared-bucket.md) | What may a cluster delete from a bucket that may be old, full, or shared with a copy of itself? |
| [cold-tier](cold-tier.md) | How does data go cold exactly once while leaders change? |
| [queries](queries.md) | How does a query return each point once while groups change under it? |
| [fleet-sums](fleet-sums.md) | How do a fleet's sum, its latest readings and a seal get cheaper? |
| [former-buckets](former-buckets.md) | How does an old disk learn that the cold store has moved? |
| [read-cost](read-cost.md) | What do a short query, a sum that scans and a cold list cost, and why? |
| [greedy-reads](greedy-reads.md) | What may a read take, and what does PromQL say of summaries? |
| [small-memory](small-memory.md) | What does a query cost when memory cannot cache the window, and do fewer runs pay? |

## Measuring and checking

| Entry | Question |
|---|---|
| [target](target.md) | What is the one number, and how is a fleet generated and audited without state? |
| [headline](headline.md) | Where do the whole fleet's cores go, and what would remove the rest? |
| [traffic-shapes](traffic-shapes.md) | Which traffic is dearest, and what does overload cost? |
| [simulation](simulation.md) | How does the real code run under a seed, and which bugs did that find? |
| [chance-failures](chance-failures.md) | Why did tests fail by chance? |
| [test-time](test-time.md) | Where did the time of the tests and the planted bugs go? |
| [fault-run](fault-run.md) | What do clients see while real processes fail? |
| [second-check](second-check.md) | Do the mended faults stay mended in a user's hands, and what did the fault run not reach? |
| [outside-programs](outside-programs.md) | Do Telegraf, the units, arm64 and other S3 services work as the manual says? |
| [review](review.md) | What did reading the code find that no simulation had? |
| [scaling](scaling.md) | What breaks on many small nodes? |
| [deputies](deputies.md) | How do a thousand nodes report to a control leader with one core? |
| [local-cluster](local-cluster.md) | How are a local cluster's processes started, and sure to end? |

## Using it

| Entry | Question |
|---|---|
| [credentials](credentials.md) | Where do tokens live, and what may a stale router say of one? |
| [privilege](privilege.md) | What may each host do, and how does a leak end? |
| [csv-import](csv-import.md) | How is a CSV file read without guessing? |
| [columns-left-out](columns-left-out.md) | When may a column of a file be left out? |
| [edge-losses](edge-losses.md) | What does a Writer do in an outage, and how does a cut export show through a proxy? |
| [health](health.md) | How does the cluster know what its callers meet? |
| [console](console.md) | How is load shown, and where does its history come from? |
| [learner-ahead](learner-ahead.md) | Why did a group elect no leader while all its nodes ran? |
| [missed-faults](missed-faults.md) | Why did five faults miss their goals? |
| [first-witnesses](first-witnesses.md) | When may a new group take points? |
