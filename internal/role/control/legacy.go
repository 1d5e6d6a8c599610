package control

import "github.com/veltra-grid/wattshed/internal/data/timeline"

// legacyAnswers are the answers to requests whose schemes were folded before cluster format 3. Only
// the archive has them.
type legacyAnswers struct {
	through timeline.Version // the last such scheme
	timeline.Answers
}

// legacyAnswers reads the volumes of such schemes at its first call, and keeps what it found.
func (l *leader) legacyAnswers() (timeline.Answers, error) {
	past := l.view().Timeline.Past()
	read := &legacyAnswers{through: past.Version - past.Answered}
	if kept := l.machine.legacy.Load(); kept != nil && kept.through == read.through {
		return kept.Answers, nil
	}
	for _, entry := range l.machine.volumes() {
		if entry.first() > read.through {
			continue
		}
		volume, err := l.readVolume(entry)
		if err != nil {
			return nil, err
		}
		read.Answers = append(read.Answers, timeline.Answers(nil).With(volume.Schemes)...)
	}
	l.machine.legacy.Store(read)
	return read.Answers, nil
}
