package consume

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/veltra-grid/wattshed/client"
)

const reportEvery = 10 * time.Second

// progress counts what a consumer has done since it started.
type progress struct {
	stored, refused atomic.Int64
	byReason        *prometheus.CounterVec
	lag             prometheus.Gauge
}

func newProgress(registry prometheus.Registerer) *progress {
	p, metrics := new(progress), promauto.With(registry)
	metrics.NewCounterFunc(prometheus.CounterOpts{Name: "wattshed_consume_stored_total", Help: "Points that the cluster has accepted, repeats included."},
		func() float64 { return float64(p.stored.Load()) })
	p.byReason = metrics.NewCounterVec(prometheus.CounterOpts{Name: "wattshed_consume_refused_total", Help: "Lines that were refused for good."}, []string{"reason"})
	p.lag = metrics.NewGauge(prometheus.GaugeOpts{Name: "wattshed_consume_lag_records", Help: "Records of the topic beyond the group's committed offsets, or NaN if the brokers do not say."})
	p.lag.Set(math.NaN())
	return p
}

func (p *progress) countRefused(reason client.Reason) {
	p.refused.Add(1)
	p.byReason.WithLabelValues(string(reason)).Inc()
}

func (p *progress) logTotals(log *slog.Logger, message string) {
	log.Info(message, "stored", p.stored.Load(), "refused", p.refused.Load())
}

// report asks the brokers for the lag, since a consumer that waits for the cluster fetches nothing that would show it. It also looks
// for what has changed meanwhile, and fails if that needs an operator.
func (c *consumer) report(ctx context.Context) error {
	for admin, due := kadm.NewClient(c.kafka), time.Tick(reportEvery); ctx.Err() == nil; {
		if err := c.checkSameTopic(ctx); errors.Is(err, errOffsetsGone) {
			return err
		}
		_ = c.acceptExpiry(ctx) // The next round tries again, and so does the last commit.
		if lag, err := c.askLag(ctx, admin); err == nil {
			c.lag.Set(float64(lag))
			c.logTotals(c.Log.With("lag", lag), "progress")
		} else if ctx.Err() == nil {
			c.lag.Set(math.NaN())
			c.Log.Warn("the brokers do not say how far the group lags", "error", err)
		}
		select {
		case <-due:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (c *consumer) askLag(ctx context.Context, admin *kadm.Client) (lag int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	starts, committed, err := c.askStarts(ctx, admin)
	if err != nil {
		return 0, err
	}
	ends, err := admin.ListEndOffsets(ctx, c.Topic) // Records behind an open transaction wait too.
	if err != nil {
		return 0, err
	}
	for partition, end := range ends[c.Topic] {
		lag += max(0, end.Offset-max(starts[partition].Offset, committed[partition].At))
	}
	return lag, ends.Error()
}
