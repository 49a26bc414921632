package register

// CallerCheck tests whether the remote caller of a write still waited at some time after the call
// of the check. If so, it later runs resume as a step of the [Writer]. If not, the writer is aborted.
type CallerCheck func(resume func())

// callerEvidence is what a [Writer] knows of a caller that can leave before the writer is aborted.
type callerEvidence struct {
	// check is nil if the caller waits until the writer is done.
	check     CallerCheck
	isPending bool
	// version was chosen before the last successful check.
	version uint64
}

// SetCallerCheck makes w pass check between its promises and its accept, and between learning a
// version and submitting its command with that [Command.VersionLimit]. A check-and-set that begins
// after the caller has left then has a higher ballot, and reaches the limit. Call it before Start.
func (w *Writer) SetCallerCheck(check CallerCheck) {
	w.caller.check = check
	w.proposer.getCommands = func() ([]Command, bool) {
		w.proposer.isHeld = true
		w.confirmCaller(w.proposer.progress.version.getWitnessed(), func() {
			if w.proposer.isHeld = false; !w.proposer.isDone {
				w.proposer.advanceBallot(true)
			}
		})
		return []Command{w.command}, true
	}
}

// confirmCaller runs next once the caller is known to have waited after version was chosen.
func (w *Writer) confirmCaller(version uint64, next func()) {
	if w.caller.check == nil {
		next()
		return
	}
	w.caller.isPending = true
	w.caller.check(func() {
		w.caller.isPending, w.caller.version = false, version
		next()
		w.advanceWrite()
	})
}

// getConfirmedVersion returns a version that was chosen while the caller still waited.
func (w *Writer) getConfirmedVersion() uint64 {
	if w.caller.check == nil {
		return w.proposer.progress.version.getWitnessed()
	}
	return w.caller.version
}
