# A retired name returns only by command

Control guessed when a retired node was meant to come back: a store if its disk had a new identity, a router if it had started since it was down. An old copy of a disk also gets a new identity, so a retired store was `up` again unasked.

We could have told an old copy from an empty disk by the replicas that it sets aside. But a retired store has none, and the router's rule already needed its uptime to tell a pause from a restart. So the guess went, and `retire --undo` says it.
The price is one more step for whoever reuses a name. The same command also cancels a retirement that has begun, which nothing could do before.
