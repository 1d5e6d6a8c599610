package main

import (
	"errors"
	"strconv"
	"strings"
	"time"
)

const day = 24 * time.Hour

// duration is a flag's value that takes days as well as Go's units: 7d, 1d12h, 90s.
type duration time.Duration

func (d *duration) Type() string { return "duration" }

func (d *duration) Set(text string) error {
	var days uint64
	var rest time.Duration
	var daysErr, restErr error
	count, after, hasDays := strings.Cut(text, "d")
	if hasDays {
		days, daysErr = strconv.ParseUint(count, 10, 16)
		text = after
	}
	if text != "" || !hasDays {
		rest, restErr = time.ParseDuration(text)
	}
	total := time.Duration(days)*day + rest
	if daysErr != nil || restErr != nil || rest < 0 || total < 0 {
		return errors.New("want a duration such as 500ms, 20s, 15m, 12h or 7d")
	}
	*d = duration(total)
	return nil
}

func (d *duration) String() string {
	value := time.Duration(*d)
	for _, unit := range []struct {
		size   time.Duration
		suffix string
	}{{day, "d"}, {time.Hour, "h"}, {time.Minute, "m"}} {
		if value > 0 && value%unit.size == 0 {
			return strconv.FormatInt(int64(value/unit.size), 10) + unit.suffix
		}
	}
	return value.String()
}
