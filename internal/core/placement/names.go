package placement

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// namePattern admits only ASCII, so a name has no invisible character, and no homoglyph of another script.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

var punctuationRemover = strings.NewReplacer(".", "", "_", "", "-", "")

// NameSet holds the names of the failure domains of one kind: regions, sites, or the racks of a site.
// Two spellings of one domain would count as two domains, and so defeat the limits on each.
type NameSet struct {
	// spellings holds the first name of each class, by its lower-case letters and digits.
	spellings map[string]string
}

// ValidateName checks the characters of name. The text of the error follows the key that holds name.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("is %+q, expected 1 to 63 ASCII letters, digits, dots, hyphens and underscores", name)
	}
	return nil
}

// AddName is [ValidateName], and also fails if name differs from an earlier one only in case or punctuation.
func (s *NameSet) AddName(name string) error {
	if err := ValidateName(name); err != nil {
		return err
	}
	class := strings.ToLower(punctuationRemover.Replace(name))
	if s.spellings == nil {
		s.spellings = map[string]string{}
	}
	if earlier, isKnown := s.spellings[class]; !isKnown {
		s.spellings[class] = name
	} else if earlier != name {
		return fmt.Errorf("is %q, which differs from %q only in case or punctuation; "+
			"use one spelling for one location, and other letters or digits for another", name, earlier)
	}
	return nil
}

// CheckSiteNames returns an error for each name or region of sites that [NameSet.AddName] refuses,
// and for each repeated name.
func CheckSiteNames(sites []Site) (violations error) {
	var names NameSet
	var regions regionSet
	for index, site := range sites {
		if err := names.AddName(site.Name); err != nil {
			violations = errors.Join(violations, fmt.Errorf("site %+q: name %w", site.Name, err))
		} else if findSite(sites, site.Name) < index {
			violations = errors.Join(violations, fmt.Errorf("site %q: two sites have this name", site.Name))
		}
		if err := regions.AddName(site.Region); err != nil {
			violations = errors.Join(violations, fmt.Errorf("site %+q: region %w", site.Name, err))
		}
	}
	return violations
}

// CheckSiteNames calls [CheckSiteNames] for the sites that are in use. The map of an earlier release can fail it.
func (m *Map) CheckSiteNames() error {
	if err := CheckSiteNames(m.listSitesInUse(noSite)); err != nil {
		return fmt.Errorf("%w\ncorrect a site of the cluster map with `sharevault map set-site`", err)
	}
	return nil
}

func (m *Map) listSitesInUse(omittedSite int) (sites []Site) {
	for index, site := range m.Sites {
		if index != omittedSite && m.IsSiteInUse(index) {
			sites = append(sites, site)
		}
	}
	return sites
}

// FindSite returns the index of the site with name, or -1.
func (m *Map) FindSite(name string) int { return findSite(m.Sites, name) }

func findSite(sites []Site, name string) int {
	return slices.IndexFunc(sites, func(site Site) bool { return site.Name == name })
}

// SetSite gives the site with index the name and region of corrected, in a modifiable map.
// It adds no conflicting spelling. Those of other sites remain, so that they can be corrected in any order.
func (m *Map) SetSite(index int, corrected Site) error {
	if other := m.FindSite(corrected.Name); other >= 0 && other != index {
		return fmt.Errorf("name is %q, which site %d has or had, expected an unused one", corrected.Name, other)
	}
	var names NameSet
	var regions regionSet
	isKnownRegion := corrected.Region == m.Sites[index].Region
	for _, other := range m.listSitesInUse(index) {
		_, _ = names.AddName(other.Name), regions.AddName(other.Region)
		isKnownRegion = isKnownRegion || other.Region == corrected.Region
	}
	if err := names.AddName(corrected.Name); err != nil && corrected.Name != m.Sites[index].Name {
		return fmt.Errorf("name %w", err)
	}
	if err := regions.AddName(corrected.Region); err != nil && !isKnownRegion {
		return fmt.Errorf("region %w", err)
	}
	m.Sites[index] = corrected
	return nil
}

// CheckAddedSites applies the rules of [Map.SetSite] to each site that is in use in m, but not in previous.
func (m *Map) CheckAddedSites(previous *Map) (violations error) {
	checked := previous.CreateSuccessor()
	for index, site := range m.Sites {
		if index == len(checked.Sites) {
			checked.Sites = append(checked.Sites, site)
		}
		if !m.IsSiteInUse(index) || index < len(previous.Sites) && previous.IsSiteInUse(index) {
			continue
		}
		checked.Sites[index] = Site{}
		if err := checked.SetSite(index, site); err != nil {
			violations = errors.Join(violations, fmt.Errorf("added site %q: %w", site.Name, err))
		}
	}
	return violations
}

// DescribeRegionProblems returns a line for each reason why the loss of one region could destroy secrets.
func (m *Map) DescribeRegionProblems() (text string) {
	for _, err := range []error{m.CheckSiteNames(), m.CheckRegions()} {
		if err != nil {
			text += err.Error() + "\n"
		}
	}
	if count := m.CountRangesBeyondRegionLimit(); count > 0 {
		text += fmt.Sprintf("%d key ranges have too many stripes in one region; run `sharevault rebalance`\n", count)
	}
	return text
}
