package local

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// reachSource lets the stores of a restored cluster read from its source.
func (c *Cluster) reachSource() error {
	// A store has one key for all buckets, so the cluster's own cold store takes the source's.
	if c.variable("AWS_ACCESS_KEY_ID") != "" {
		c.coldKey = nil
	}
	if c.coldKey != nil && !c.plan.Formed && strings.HasPrefix(c.plan.RestoredFrom, "https:") {
		return errors.New("a secure cluster can be restored from there only with the source's key in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	if c.config.SourceCA == "" {
		return nil
	}
	var authorities []byte
	for _, file := range []string{c.config.SourceCA, c.variable("AWS_CA_BUNDLE")} {
		if file == "" {
			continue
		}
		text, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		authorities = append(append(authorities, text...), '\n')
	}
	bundle := filepath.Join(c.config.Dir, "source-ca.crt")
	c.environment = append(c.environment, "AWS_CA_BUNDLE="+bundle)
	return os.WriteFile(bundle, authorities, 0o600)
}

// variable returns the value of one of the children's environment variables, or "".
func (c *Cluster) variable(name string) string {
	for _, v := range slices.Backward(c.environment) {
		if value, found := strings.CutPrefix(v, name+"="); found {
			return value
		}
	}
	return ""
}
