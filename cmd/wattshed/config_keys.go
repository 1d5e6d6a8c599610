package main

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// One settings file, and one environment, serve all commands, and a flag's name may mean something else to each. So they fill
// only the flags that are listed here. None of those chooses what a command selects, replaces or skips, or gives a consent.

const (
	keysOfAll      = "config url token ca json tz timeout wait patience retry-for batch parallel gzip zstd"
	keysOfSettings = "stores replicas partitions sample-meters lead late-window max-age max-future hot-retention cold-retention cold-bucket cold-url " +
		"keep-raw autopilot min-front fields meter-tag field-tags ignore-tags measurements"
	keysOfServers = "dir listen credentials insecure browser-host log-format log-level"
	keysOfText    = "date-order encoding time-format decimal dash"
	keysOfInput   = keysOfText + " format precision missing column meter-tag refused"
)

// keysOf has, by command, what it takes beside keysOfAll.
var keysOf = map[string]string{
	"node":             keysOfServers + " name roles zone advertise control http clock-offset reserve-memory access-log",
	"cold-store":       keysOfServers + " delay",
	"sql":              "dir listen tls-cert tls-key user max-rows memory connections log-format log-level",
	"credentials":      "out roles",
	"init":             keysOfSettings,
	"restore":          keysOfSettings,
	"up":               keysOfSettings + " routers secure dir http",
	"bench":            keysOfSettings + " routers secure",
	"write":            keysOfInput,
	"import":           keysOfInput,
	"consume":          "brokers topic group dead-letter format precision metrics log-format log-level kafka-tls kafka-ca kafka-cert kafka-key sasl sasl-user sasl-password",
	"labels import":    keysOfText,
	"exchanges import": keysOfText,
	"query":            "format exact-ids",
	"check-cold":       "cold-url deep",
	"sites":            "cold-url",
}

func nameOf(cmd *cobra.Command) string {
	return strings.TrimPrefix(cmd.CommandPath(), cmd.Root().Name()+" ")
}

// mayFill reports whether a command takes one of its flags from the environment or the settings file.
func mayFill(cmd *cobra.Command, flag string) bool {
	if nameOf(cmd) == "bench" && flag == "url" {
		return false // It would fill the cluster in use with made-up points.
	}
	for ; cmd != nil; cmd = cmd.Parent() {
		if slices.Contains(strings.Fields(keysOfAll+" "+keysOf[nameOf(cmd)]), flag) {
			return true
		}
	}
	return false
}

// skippedBy has, by command, the flags that it may not fill but can go on without. Data is then handled whole, or refused.
var skippedBy = map[string]string{
	"write": "fields meter", "import": "fields meter", "labels import": "column", "exchanges import": "column", "export": "precision",
}

func maySkip(cmd *cobra.Command, flag string) bool {
	return slices.Contains(strings.Fields(skippedBy[nameOf(cmd)]), flag)
}

// isKey reports whether a command, or any below it, takes a flag from the settings file.
func isKey(cmd *cobra.Command, flag string) bool {
	return mayFill(cmd, flag) || slices.ContainsFunc(cmd.Commands(), func(child *cobra.Command) bool { return isKey(child, flag) })
}
