// Command follow measures the change feed. It runs one consumer for each prefix, as billing would, until all have reached a time.
//
//	go run ./tools/follow -from 2027-01-05T12:00:00Z -to 2027-01-05T12:10:00Z r{00..11}/
//
// It prints how many readings came, and fails if any came out of order or twice within an answer.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-grid/wattshed/client"
)

var errReached = errors.New("the consumer has reached its end")

func main() {
	var from, to time.Time
	urls := flag.String("url", "http://127.0.0.1:8086", "the routers, with commas between them")
	span := flag.Duration("span", 5*time.Minute, "the most posted time in one answer")
	flag.TextVar(&from, "from", from, "the first posted time, in RFC 3339")
	flag.TextVar(&to, "to", to, "stop once the feed has passed this posted time")
	flag.Parse()
	c, err := client.New(client.Config{URLs: strings.Split(*urls, ",")})
	if err != nil {
		log.Fatal(err)
	}
	var readings atomic.Int64
	consumers, ctx := errgroup.WithContext(context.Background())
	began := time.Now()
	for _, prefix := range flag.Args() {
		consumers.Go(func() error {
			err := c.Follow(ctx, client.Cursor{From: from}, counting(prefix, *span, to, &readings))
			if errors.Is(err, errReached) {
				return nil
			}
			return err
		})
	}
	if err := consumers.Wait(); err != nil {
		log.Fatal(err)
	}
	seconds := time.Since(began).Seconds()
	fmt.Printf("%d readings in %.1f s, %.0f a second\n", readings.Load(), seconds, float64(readings.Load())/seconds)
}

// counting returns a consumer that adds the readings of each whole answer to a total, and ends with errReached at a time.
func counting(prefix string, span time.Duration, to time.Time, total *atomic.Int64) client.Feed {
	var rows int64
	var meter string
	var stamp time.Time
	return client.Feed{
		Prefix: prefix, Span: span,
		Store: func(row *client.Row) error {
			if rows > 0 && (row.Meter < meter || row.Meter == meter && !row.Time.After(stamp)) {
				return fmt.Errorf("the reading of %s at %s is out of order", row.Meter, row.Time)
			}
			rows, meter, stamp = rows+1, row.Meter, row.Time
			return nil
		},
		Commit: func(next client.Cursor) error {
			total.Add(rows)
			if rows = 0; next.From.Before(to) {
				return nil
			}
			return errReached
		},
		Rollback: func(cause error) error {
			log.Printf("an answer for %s broke off after %d readings: %v", prefix, rows, cause)
			rows = 0
			return nil
		},
	}
}
