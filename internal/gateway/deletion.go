package gateway

import "github.com/wayward-custody/sharevault/client"

// newLatestHandler returns the handler that applies action without a list of versions.
func newLatestHandler(action client.Action) func(*exchange) error {
	return func(e *exchange) (err error) {
		e.record.Version, err = e.store.ApplyAction(e.request.Context(), e.path, action, 0)
		return e.finishChange(err)
	}
}

// newVersionsHandler returns the handler that applies action to the versions in the body. As in Vault,
// naming a version that does not exist, or no longer, changes nothing.
func newVersionsHandler(action client.Action) func(*exchange) error {
	return func(e *exchange) error {
		versions, err := e.readVersions()
		if err != nil {
			return err
		}
		latest, err := e.store.ApplyToVersions(e.request.Context(), e.path, action, versions)
		for _, version := range versions {
			if version <= latest {
				e.record.Version = max(e.record.Version, version)
			}
		}
		return e.finishChange(err)
	}
}
