package node

import (
	"sharevault/internal/msglog"
	"sharevault/internal/replica"
	"sharevault/internal/sharing"
	"sharevault/internal/store"
)

// erasureLoggingStore logs each deletion of an item.
type erasureLoggingStore struct {
	*store.Store
	messageLog *msglog.Writer
}

// Delete implements [replica.Storage].
func (s erasureLoggingStore) Delete(table store.Table, id store.ID) error {
	err := s.Store.Delete(table, id)
	if err == nil && table == replica.TableItems {
		s.messageLog.AppendErasure(sharing.WriteID(id))
	}
	return err
}
