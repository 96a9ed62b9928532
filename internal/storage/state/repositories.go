package state

import (
	"errors"
	"fmt"
)

// ForEachRepository visits every repository in local state, also after an error.
func (s *Store) ForEachRepository(visit func(name string) error) error {
	var names []string
	err := s.Read(func(view *View) error {
		for repository := range Repositories.Scan(view) {
			names = append(names, repository.Name)
		}
		return nil
	})
	for _, name := range names {
		if visitErr := visit(name); visitErr != nil {
			err = errors.Join(err, fmt.Errorf("repository %s: %w", name, visitErr))
		}
	}
	return err
}
