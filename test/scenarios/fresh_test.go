package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestANewClusterNeverBlamesItsColdStore(t *testing.T) {
	t.Parallel()
	api := localtest.Client(t, localtest.Start(t, local.Config{}))
	localtest.Eventually(t, func() error {
		status, err := api.Status(t.Context())
		if err != nil {
			return err
		}
		for _, p := range status.Problems {
			if strings.HasPrefix(p.Kind, "cold_") {
				t.Fatal(p.Message)
			}
		}
		if status.Health != "ok" {
			return fmt.Errorf("its health is %s", status.Health)
		}
		return nil
	})
}
