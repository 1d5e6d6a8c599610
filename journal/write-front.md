# The write front

## The problem

With serial-number ids a request has points for every group that takes live points, and it waits for the slowest. On 195 machines every window was late.
