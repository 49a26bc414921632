// Package hardening keeps the memory of the process out of files and out of the
// reach of other unprivileged processes.
package hardening
