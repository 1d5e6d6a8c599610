package query

import (
	"context"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// voltageWindow is the time over which EN 50160 takes a mean.
const voltageWindow = 10 * time.Minute

func (r *Reader) voltage(ctx context.Context, q plan.Plan, of plan.Voltage) (*Answer, error) {
	const window = int64(voltageWindow)
	if q.From%window != 0 || q.To%window != 0 {
		return nil, rpc.Errorf(rpc.Invalid, "from and to must be whole multiples of 10 minutes, since the voltage is judged in such windows")
	}
	q.Skip = plan.Only(of.Field)
	p := program{op: opSumByMeter, group: plan.Group{Step: voltageWindow, ByMeter: true}}
	if q.Access.ByLabels() {
		p.survey = &survey{choice: choice{moment: atOwnEnd}}
	} else if q.TestsLabels() {
		p.survey = &survey{choice: choice{moment: atEnd}}
	}
	a, err := r.open(ctx, q, p)
	if err != nil {
		return nil, err
	}
	if a.Widened {
		a.Close()
		return nil, errCutBuckets(a.grain)
	}
	in, out, limits := lookahead{source: a.rows}, new(Rows), limitsAround(of.Nominal)
	a.setRows(func() (*Rows, error) {
		if !in.more() {
			return nil, in.err
		}
		count := windowCount{all: q.To/window - q.From/window}
		for out.beginFigures(in.rows.Meter); in.moreOf(out.Meter); in.at++ {
			count.add(&in.rows.Fields[0], in.at, &limits)
		}
		out.appendFigures(0, integer(count.all), integer(count.all-count.measured-count.interrupted), integer(count.interrupted),
			integer(count.outside), integer(count.beyond), integer(count.verdict()))
		return out, in.err
	})
	return a, nil
}

// voltageLimits are 5%, 85%, 90% and 110% of the nominal voltage.
type voltageLimits struct{ interruption, lowest, low, high float64 }

// limitsAround rounds each limit once, as a mean is rounded, so that a mean which lies on a limit does not pass it.
func limitsAround(nominal float64) voltageLimits {
	unit := 100.0
	if mantissa, scale, ok := point.FromFloat(nominal).Decimal(); ok {
		nominal, unit = float64(mantissa), float64(100*point.Pow10[scale])
	}
	return voltageLimits{nominal * 5 / unit, nominal * 85 / unit, nominal * 90 / unit, nominal * 110 / unit}
}

// windowCount counts one meter's windows. Those that are outside or beyond are among the measured ones.
type windowCount struct{ all, interrupted, measured, outside, beyond int64 }

func (c *windowCount) add(f *point.FieldSummaries, i int, limits *voltageLimits) {
	switch {
	case f.Counts[i] == 0:
	case f.Min[i].Float() < limits.interruption:
		c.interrupted++
	default:
		volts := plan.Mean.Of(f, i)
		c.measured++
		c.outside += flag(volts < limits.low || volts > limits.high, 1)
		c.beyond += flag(volts < limits.lowest || volts > limits.high, 1)
	}
}

func (c *windowCount) verdict() int64 {
	overFivePercent := func(windows int64) bool { return 20*windows > c.all-c.interrupted }
	switch missing := c.all - c.measured - c.interrupted; {
	case c.beyond > 0 || overFivePercent(c.outside):
		return plan.Fail
	case overFivePercent(c.outside+missing) || c.measured == 0:
		return plan.Unknown
	}
	return plan.Pass
}
