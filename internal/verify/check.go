package verify

import (
	"context"
	"errors"
)

type observations struct{}

// Observe records the cluster's current windows and results, which Check compares with the final ones.
func (history *History) Observe(context.Context, Cluster) error { return errors.ErrUnsupported }

// IsSealed reports whether every window that Check needs is sealed.
func (history *History) IsSealed(context.Context, Cluster) (bool, error) {
	return false, errors.ErrUnsupported
}

// WaitUntilSealed polls IsSealed in real time until it is true or ctx ends.
func (history *History) WaitUntilSealed(context.Context, Cluster) error { return errors.ErrUnsupported }

// Check compares the cluster with the history. An error means that the check could not run.
func Check(context.Context, *History, Cluster) (*Report, error) { return nil, errors.ErrUnsupported }
