package cluster

import "errors"

// Format numbers the sets of log entries, files and messages that a cluster may use. Control raises a cluster's
// format once every node supports the next, and it never falls. Until then, a newer program writes nothing that an
// older one cannot read, so a cluster can be upgraded one node at a time.
type Format uint32

// Only code that replays or reads what earlier releases stored may compare with these. A catalog applies each edit by the rules of
// the format under which it was made.
const (
	Format2 Format = 2
	Format3 Format = 3
	Format4 Format = 4
)

// BaseFormat is the lowest format in which this program runs. It does not run beside programs of a lower one, so it
// takes a stored view of a lower format to have this one, and need not wait for control to raise it.
const BaseFormat = Format4

// These name what format 5 adds. A program of format 4 would refuse, misread or drop each, so none is written or sent
// before the view has that format. docs/formats/README.md describes them.
const (
	// FormatSteps has summaries that keep the readings beside a register's breaks, and the newer kinds of field.
	FormatSteps Format = 5
	// FormatFacts has exchanges, and the facts in a file of labels.
	FormatFacts Format = 5
	// FormatOrders has the record of orders in the bucket, and the calls that routers have withdrawn.
	FormatOrders Format = 5
	// FormatFencing has the claims by which a recovery stops its other side.
	FormatFencing Format = 5
	// FormatBucketWitness has the bucket as a standing witness, and its notes of lone fences.
	FormatBucketWitness Format = 5
	// FormatUpgradeBound has, in a catalog, the end of the time that went cold under earlier formats.
	FormatUpgradeBound Format = 5
	// FormatDoubts has doubts, disputed values, and whether a loss is proven.
	FormatDoubts Format = 5
	// FormatBackupLock has control's record of a running backup.
	FormatBackupLock Format = 5
	// FormatMicroseconds has exports whose times count microseconds.
	FormatMicroseconds Format = 5
	// FormatFront has version 5 of a node's report, the write front that relies on it, and the setting MinFront.
	FormatFront Format = 5
	// FormatNamedUploads has intents that name the objects which an upload may still create.
	FormatNamedUploads Format = 5
	// FormatPlans has reads in which stores test patterns, give each row its labels, and evaluate windows.
	FormatPlans Format = 5
	// FormatNoRoom has the error code of a store that can stage no more.
	FormatNoRoom Format = 5
	// FormatAccess has tokens with a limit, and the scope edit.
	FormatAccess Format = 5
	// FormatRelays has the frames in which relays carry whole calls.
	FormatRelays Format = 5
	// FormatHistory has the reasons of edits, and keeps the values that replaces change.
	FormatHistory Format = 5
	// FormatMarkBundles has deputies ask control for the marks of their sections.
	FormatMarkBundles Format = 5
	// FormatShelf has deletes whose meters are in volumes and not in the view, and catalogs that pack their erasures.
	FormatShelf Format = 5
	// FormatLoad has a leader's load in its answers to writes.
	FormatLoad Format = 5
)

// FormatNamedCalls has calls that name their node and its disk.
const FormatNamedCalls Format = 6

// FormatColdDetours has stores make other nodes' exchanges with the cold store, where that is a witness.
const FormatColdDetours Format = 6

// FormatUnchecked has version 6 of a node's report, and a group's record of the disks that it was mended from.
const FormatUnchecked Format = 6

// FormatVolumes has the requests by which a member of control gets a volume of folded schemes back.
const FormatVolumes Format = 6

// FormatProbes has the probe in a call for history.
const FormatProbes Format = 6

// FormatRevocations has the calls by which nodes learn of revocations without control, and say whether they have.
const FormatRevocations Format = 6

// FormatOwnEnergy has reports of energy that count only the readings of a limited reader's own time.
const FormatOwnEnergy Format = 6

// FormatSuspectedTables has the Manifest of TablesNews.
const FormatSuspectedTables Format = 6

// FormatNamedRules has writes that name the rules for tags and measurements by which their lines were read.
const FormatNamedRules Format = 6

// FormatErasedBelow has, in the record of edits, the end of the time of the deletes that it has dropped.
const FormatErasedBelow Format = 6

// FormatStragglers has sheets in which the times of late points have a column of their own.
const FormatStragglers Format = 6

// FormatQuiet has listings of unheard meters that include those whose labels have ended within the range.
const FormatQuiet Format = 6

// NewestFormat is the highest format that this program supports.
const NewestFormat Format = 6

// ErrTooOld marks data of a format above NewestFormat.
var ErrTooOld = errors.New("this program is too old for the cluster's format; upgrade it")

// CommonFormat returns the highest format that all the nodes support, less those that are retired. A node that last
// ran a program below BaseFormat can only return with one that has at least that.
func (v *View) CommonFormat() Format { return v.commonFormat(NewestFormat) }

func (v *View) commonFormat(common Format) Format {
	for _, n := range v.Nodes {
		if !n.Retiring || v.HoldsReplica(n.Name) {
			common = min(common, max(n.Format, BaseFormat))
		}
	}
	return common
}
