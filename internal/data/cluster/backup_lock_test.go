package cluster

import "testing"

func TestABackupIsSpoiltUnlessThisControlListsItOrBeforeFormat5ByALaterDelete(t *testing.T) {
	deleteAt := func(time int64) Edits {
		return Edits{Records: []Edit{{EditRequest: EditRequest{Kind: EditDelete}, Time: time}}}
	}
	listed := []BackupLock{{ID: "b", Incarnation: 1}}
	for name, c := range map[string]struct {
		view   View
		spoilt bool
	}{
		"listed":                       {View{Format: FormatBackupLock, Incarnation: 1, Backups: listed}, false},
		"struck":                       {View{Format: FormatBackupLock, Incarnation: 1}, true},
		"listed before a recovery":     {View{Format: FormatBackupLock, Incarnation: 2, Backups: listed}, true},
		"format 4, an earlier delete":  {View{Format: Format4, Edits: deleteAt(9)}, false},
		"format 4, a delete meanwhile": {View{Format: Format4, Edits: deleteAt(10)}, true},
	} {
		if got := c.view.Spoils(&BackupRequest{ID: "b", Began: 10}); got != c.spoilt {
			t.Errorf("%s: spoilt is %t", name, got)
		}
	}
}
