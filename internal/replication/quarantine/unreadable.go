package quarantine

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
)

// A log or a folder that the device cannot read cannot become a Copy, since nothing is known of what it holds. The error may also pass.
// So it is moved out of the way only once its groups have proved that they work without it, and removed only once they are whole again.

const unreadableMark = ".unreadable-"

// MoveUnreadable renames a folder that holds the node's part of some groups, so that an empty one can take its place. It fails unless
// a majority of each group confirms a leader, and nothing is known to be lost. The node's own replicas of them must not be serving.
func (k *Keeper) MoveUnreadable(dir string, view *cluster.View, node string, groups []cluster.Group) error {
	if err := mayBeNeeded(view, node); err != nil {
		return err
	}
	for _, group := range groups {
		if _, err := k.askAccount(view, &group, &Record{}); err != nil {
			return fmt.Errorf("%s has no leader without it: %w", group.Name(), err)
		}
	}
	moved := fmt.Sprintf("%s%s%x", dir, unreadableMark, k.Runtime.Rand())
	if err := k.FS.Rename(dir, moved); err != nil {
		return err
	}
	k.Log.Warn("moved a folder that cannot be read out of the way", "folder", moved)
	return errors.Join(k.FS.SyncDir(path.Dir(dir)), k.FS.MakeDir(dir))
}

// mayBeNeeded returns why a node's disk may have points that its groups lack, or nil.
func mayBeNeeded(view *cluster.View, node string) error {
	switch record := view.Node(node); {
	case record == nil || !view.Formed():
		return errors.New("the node does not know its groups")
	case record.GivenUp != 0 || slices.ContainsFunc(view.Groups, func(g cluster.Group) bool { return len(g.Losses) > 0 }):
		return errors.New("it may have points that a group has lost")
	}
	return nil
}

// Unreadable returns the folders that MoveUnreadable has left.
func (k *Keeper) Unreadable() (folders []string) {
	for _, parent := range []string{".", durable.GroupsDir} {
		names, _ := k.FS.List(parent) // what cannot be listed cannot be removed either
		for _, name := range names {
			if strings.Contains(name, unreadableMark) {
				folders = append(folders, path.Join(parent, name))
			}
		}
	}
	return folders
}

// RemoveUnreadable removes as much of those folders as the disk allows, and reports false if they may still be needed. All the node's
// replicas must have caught up.
func (k *Keeper) RemoveUnreadable(node string) bool {
	if len(k.copies()) > 0 || mayBeNeeded(k.View(), node) != nil {
		return false
	}
	for _, folder := range k.Unreadable() {
		k.removeGently(folder)
	}
	if left := k.Unreadable(); len(left) > 0 {
		k.Log.Warn("cannot remove folders that are no longer needed; check the file system to get their room back", "folders", left)
	}
	return true
}
