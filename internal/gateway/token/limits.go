package token

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
)

const (
	// MaxRateLimit is the highest rate limit, in requests per second.
	MaxRateLimit = 1_000_000
	maxCIDRCount = 64
)

// Limits restrict the use of a token. The zero value restricts nothing.
type Limits struct {
	// RateLimit is the number of requests per second, and in one burst, that each gateway admits for one token.
	RateLimit uint32 `json:"rate_limit,omitzero"`
	// TotalRateLimit is the same for the logins and all tokens of one role.
	TotalRateLimit uint32 `json:"total_rate_limit,omitzero"`
	// BoundCIDRs holds the networks from which requests may come.
	BoundCIDRs []netip.Prefix `json:"bound_cidrs,omitempty"`
}

// ParseCIDRs accepts networks and single addresses.
func ParseCIDRs(texts []string) (prefixes []netip.Prefix, err error) {
	for index, text := range texts {
		prefix, err := netip.ParsePrefix(text)
		if address, addressErr := netip.ParseAddr(text); addressErr == nil && address.Zone() == "" {
			prefix, err = netip.PrefixFrom(address, address.BitLen()), nil
		}
		if err != nil || prefix != prefix.Masked() || prefix.Addr().Is4In6() {
			return nil, fmt.Errorf("bound CIDR %d is neither an address nor a network without host bits, "+
				"such as 192.0.2.0/24", index+1)
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}

// ValidateFields returns an error if a field is outside its range.
func (l *Limits) ValidateFields() error {
	if highest := max(l.RateLimit, l.TotalRateLimit); highest > MaxRateLimit {
		return fmt.Errorf("rate limit is %d, expected at most %d requests per second", highest, MaxRateLimit)
	}
	if len(l.BoundCIDRs) > maxCIDRCount {
		return fmt.Errorf("%d CIDRs are bound, expected at most %d", len(l.BoundCIDRs), maxCIDRCount)
	}
	return nil
}

// AllowsAddress reports whether a request may come from remoteAddress, which has the form HOST:PORT.
func (l *Limits) AllowsAddress(remoteAddress string) bool {
	if len(l.BoundCIDRs) == 0 {
		return true
	}
	parsed, _ := netip.ParseAddrPort(remoteAddress) // No prefix contains the zero address.
	address := parsed.Addr().Unmap().WithZone("")
	return slices.ContainsFunc(l.BoundCIDRs, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// Code implements [codec.Message].
func (l *Limits) Code(c *codec.Codec) {
	codec.Index(c, &l.RateLimit, MaxRateLimit+1)
	codec.Index(c, &l.TotalRateLimit, MaxRateLimit+1)
	codec.List(c, &l.BoundCIDRs, func(prefix *netip.Prefix, c *codec.Codec) {
		encoded, _ := prefix.MarshalBinary() // It never returns an error.
		if c.Bytes(&encoded); !prefix.IsValid() {
			c.Require(prefix.UnmarshalBinary(encoded) == nil && prefix.IsValid())
		}
	})
}
