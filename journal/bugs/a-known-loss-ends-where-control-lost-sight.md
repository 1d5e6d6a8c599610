# A known loss ends where control lost sight of the group

**Found by** a model that ran new seeds of the simulator: 3000910283.

**How it showed.** The stores were cut off from control, took points on pledges, and were put back to old disks. Reads of their last seconds were empty and complete.

**Cause.** The loss ended at the horizon of the moment when control first saw no leader. A group that control cannot hear may have one.

**Fix.** The bound follows the horizon while any member is silent, up to the first look at which all are heard.

**Test.** `TestAGroupThatControlCannotHearMayStillTakePoints`.

**Cost, and what is left.** A loss also covers the time for which the stores were simply off.
