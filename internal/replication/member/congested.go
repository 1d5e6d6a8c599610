package member

import "time"

// Congested returns for how long so far large messages have been reaching this node slowly.
func (a *Agent) Congested() time.Duration { return a.Endpoint.Congested() }
