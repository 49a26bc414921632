package history

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Limits are the settings under which all puts of a history ran.
type Limits struct {
	MaxVersions uint64
	// Retention is the time after the call of a put for which the version that it replaces must stay.
	Retention time.Duration
}

// isVersioned reports whether o names its version. [CheckHistory] ignores such operations.
func (o Operation) isVersioned() bool { return o.TargetVersion != 0 }

func (o Operation) mayHaveEffect() bool { return o.Outcome == Succeeded || o.Outcome == Indeterminate }

// precedes reports whether o has certainly taken effect before the call of later.
func (o Operation) precedes(later Operation) bool {
	return o.Outcome != Indeterminate && o.Outcome != Refused && o.ReturnedAt < later.CalledAt
}

// CheckVersions returns an error for the first get of a version whose result no linearization explains. It
// tests necessary conditions in quadratic time, and complements [CheckHistory]. A delete, undelete or
// destroy may name only a version that was replaced before its call.
func CheckVersions(operations []Operation, limits Limits) error {
	for _, read := range operations {
		if read.Kind != Get || !read.isVersioned() || read.Outcome == Refused {
			continue
		}
		check := versionCheck{operations: operations, limits: limits, read: read}
		if err := check.checkRead(); err != nil {
			return fmt.Errorf("get of version %d at %v (%v): %w", read.TargetVersion, read.CalledAt, read, err)
		}
	}
	return nil
}

// versionCheck judges one get of a version.
type versionCheck struct {
	operations []Operation
	limits     Limits
	read       Operation
}

func (c *versionCheck) hasOperation(isMatch func(Operation) bool) bool {
	return slices.ContainsFunc(c.operations, isMatch)
}

// existsBefore reports whether a result before the call of later shows version or a higher one.
func (c *versionCheck) existsBefore(version uint64, later Operation) bool {
	return c.hasOperation(func(o Operation) bool { return o.Version >= version && o.precedes(later) })
}

// mayChangeVersion reports whether o, a delete, undelete or destroy, may act on the version before the read returns.
func (c *versionCheck) mayChangeVersion(o Operation) bool {
	version := c.read.TargetVersion
	return o.mayHaveEffect() && o.CalledAt <= c.read.ReturnedAt &&
		(o.TargetVersion == version || !o.isVersioned() && (o.Kind == Destroy || !c.existsBefore(version+1, o)))
}

// isInEffect reports whether no operation of kind can follow earlier, and precede the read.
func (c *versionCheck) isInEffect(earlier Operation, kind Kind) bool {
	return !c.hasOperation(func(o Operation) bool { return o.Kind == kind && c.mayChangeVersion(o) && !o.precedes(earlier) })
}

func (c *versionCheck) checkRead() error {
	version := c.read.TargetVersion
	isRemoved := c.hasOperation(func(o Operation) bool {
		return o.Outcome == Absent && o.TargetVersion == version && o.precedes(c.read) && c.existsBefore(version, o)
	})
	switch {
	case c.read.Outcome == Absent:
		if c.existsBefore(version, c.read) && !c.mayBeEvicted() && !c.mayBeExpired() {
			return errors.New("the version is within the limit and the retention")
		}
		return nil
	case c.read.Version != version:
		return errors.New("the result has another version")
	case isRemoved:
		return errors.New("an earlier get found the version removed")
	case c.read.Outcome == Deleted:
		return c.checkDeletion()
	default:
		return c.checkValue()
	}
}

// mayBeEvicted bounds the latest version by the puts that were called, and by the gets that followed.
func (c *versionCheck) mayBeEvicted() bool {
	evictingVersion, putCount := c.read.TargetVersion+c.limits.MaxVersions, uint64(0)
	for _, o := range c.operations {
		if o.Kind == Get && !o.isVersioned() && o.isObservation() && c.read.precedes(o) && o.Version < evictingVersion {
			return false
		}
		if o.hasValueToWrite() && o.mayHaveEffect() && o.CalledAt <= c.read.ReturnedAt {
			putCount++
		}
	}
	return putCount >= evictingVersion
}

func (c *versionCheck) mayBeExpired() bool {
	return c.hasOperation(func(o Operation) bool {
		mayReplace := o.Outcome == Indeterminate || o.Outcome == Succeeded && o.Version == c.read.TargetVersion+1
		return o.hasValueToWrite() && mayReplace && o.CalledAt+c.limits.Retention <= c.read.ReturnedAt
	})
}

func (c *versionCheck) checkDeletion() error {
	isUndone := func(deletion Operation) bool {
		return deletion.Kind == Delete && c.hasOperation(func(o Operation) bool {
			return o.Kind == Undelete && o.TargetVersion == c.read.TargetVersion && deletion.precedes(o) &&
				o.precedes(c.read) && o.ReturnedAt < deletion.getEarliestExpiry()
		})
	}
	if !c.hasOperation(func(o Operation) bool { return o.isDeletion() && c.mayChangeVersion(o) && !isUndone(o) }) {
		return errors.New("no delete or destroy is in effect")
	}
	return nil
}

func (c *versionCheck) checkValue() error {
	read, version := c.read, c.read.TargetVersion
	if !c.hasOperation(func(o Operation) bool {
		return o.hasValueToWrite() && o.mayHaveEffect() && o.Value == read.Value && o.CalledAt <= read.ReturnedAt
	}) {
		return errors.New("no put can have written the value")
	}
	for _, o := range c.operations {
		if (o.isAppliedWrite() || o.isValueRead()) && (o.Version == version) != (o.Value == read.Value) {
			return fmt.Errorf("it contradicts %v", o)
		}
		if !o.precedes(read) {
			continue
		}
		isDestroyed := o.Kind == Destroy && (o.TargetVersion == version || !o.isVersioned() && c.existsBefore(version, o))
		isDeleted := o.Kind == Delete && o.TargetVersion == version ||
			o.Kind == Get && o.Outcome == Deleted && o.Version == version
		if isDestroyed || isDeleted && c.isInEffect(o, Undelete) {
			return fmt.Errorf("it follows %v", o)
		}
	}
	return nil
}
