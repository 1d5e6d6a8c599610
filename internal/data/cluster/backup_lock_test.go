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
		if got := c.view.Spoils(&BackupRequest{ID: c.view.BackupID("b"), Began: 10}); got != c.spoilt {
			t.Errorf("%s: spoilt is %t", name, got)
		}
	}
}

func TestBeforeFormat5ABackupIsSpoiltByALaterOrder(t *testing.T) {
	order := func(revision uint64) Receipt { return Receipt{Revision: revision, Answer: []byte("{}")} }
	many := make([]Receipt, KeptReceipts)
	for i := range many {
		many[i].Revision = 20 + uint64(i)
	}
	id := (&View{Format: Format4, Revision: 10}).BackupID("b")
	for name, c := range map[string]struct {
		id       string
		receipts []Receipt
		spoilt   bool
	}{
		"an earlier order":           {id, []Receipt{order(10)}, false},
		"an order meanwhile":         {id, []Receipt{order(10), order(11)}, true},
		"only tickets became stale":  {id, []Receipt{{Revision: 11}}, false},
		"receipts have been dropped": {id, many, true},
		"an older router began it":   {"b", []Receipt{order(10)}, true},
	} {
		view := View{Format: Format4, Orders: Orders{Receipts: c.receipts}}
		if got := view.Spoils(&BackupRequest{ID: c.id}); got != c.spoilt {
			t.Errorf("%s: spoilt is %t", name, got)
		}
	}
}
