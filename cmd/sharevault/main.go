// Command sharevault runs the nodes, gateways, client and operator commands of
// a grouped secret-share vault.
package main

import (
	"os"

	"github.com/wayward-custody/sharevault/internal/cli"
)

func main() { os.Exit(cli.Run(os.Args[1:])) }
