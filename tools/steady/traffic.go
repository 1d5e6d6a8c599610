package main

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// traffic is what all stores together have sent to other nodes, by purpose.
type traffic map[string]amount

type amount struct{ bytes, messages float64 }

// sentByStores returns the traffic since the stores began.
func sentByStores(ctx context.Context, processes []*local.Process) (traffic, error) {
	t := traffic{}
	for _, p := range processes {
		if !slices.Contains(p.Roles, "store") {
			continue
		}
		if err := t.add(ctx, p); err != nil {
			return nil, fmt.Errorf("reading the metrics of %s: %w", p.Name, err)
		}
	}
	return t, nil
}

func (t traffic) add(ctx context.Context, p *local.Process) error {
	node, err := client.New(client.Config{URLs: []string{p.URL()}})
	if err != nil {
		return err
	}
	defer node.Close()
	body, err := node.Get(ctx, "/metrics")
	if err != nil {
		return err
	}
	defer body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(body)
	messages := families["wattshed_purpose_sent_messages_total"].GetMetric()
	for i, bytes := range families["wattshed_purpose_sent_bytes_total"].GetMetric() {
		purpose := bytes.GetLabel()[0].GetValue()
		t[purpose] = amount{t[purpose].bytes + bytes.GetCounter().GetValue(), t[purpose].messages + messages[i].GetCounter().GetValue()}
	}
	return err
}

func (t traffic) since(before traffic) traffic {
	for purpose, a := range t {
		t[purpose] = amount{a.bytes - before[purpose].bytes, a.messages - before[purpose].messages}
	}
	return t
}

func (t traffic) per(points float64) traffic {
	for purpose, a := range t {
		t[purpose] = amount{a.bytes / points, a.messages / points}
	}
	return t
}

func (t traffic) print(out io.Writer) {
	fmt.Fprint(out, "Its stores sent, in bytes a point and messages for a million points:")
	for purpose := range rpc.Purposes {
		fmt.Fprintf(out, " For %s %.2f and %.0f.", purpose, t[purpose.String()].bytes, 1e6*t[purpose.String()].messages)
	}
	fmt.Fprintln(out)
}
