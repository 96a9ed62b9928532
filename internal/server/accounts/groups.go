package accounts

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

// An account has its groups and a copy of their roles, so a request reads one record however many groups its caller has.
// The command that changes a membership or a group's role therefore rewrites each affected account.

// MaxGroupsPerUser bounds an account's size, and the time of a rule's comparison with it.
const MaxGroupsPerUser = 100

// ActionEditGroup is the action of EditGroup in the audit log.
const ActionEditGroup = "edit_group"

// ListGroups returns all groups in name order.
func (s *Service) ListGroups(ctx context.Context, caller state.Caller) (list api.GroupList, isStale bool, err error) {
	isStale, err = s.database.ReadAvailable(ctx, func(view *state.View) error {
		if err := caller.AuthorizeClusterAdmin(view); err != nil {
			return err
		}
		list.Groups = []api.Group{}
		members := listMembersByGroup(view)
		for group := range state.Groups.Scan(view) {
			list.Groups = append(list.Groups, describeGroup(group, members[group.Name]))
		}
		return nil
	})
	return list, isStale, err
}

// EditGroup adds and removes members in one command. It creates the group if it is new and request removes nobody.
func (s *Service) EditGroup(ctx context.Context, caller state.Caller, groupName string, request api.EditGroupRequest) (described api.Group, err error) {
	name, err := ParseAccountName("Group", groupName)
	if err != nil {
		return api.Group{}, err
	}
	var changes []string
	if _, err := s.database.Update(ctx, func(txn *state.Txn) error {
		if err := caller.AuthorizeClusterAdmin(txn); err != nil {
			return err
		}
		group, err := openGroup(txn, name, len(request.Remove) == 0)
		if err != nil {
			return err
		}
		members := listMembersByGroup(txn.GetView())[name]
		changes = nil
		for index, userName := range slices.Concat(request.Add, request.Remove) {
			user, err := getUser(txn, userName)
			if err != nil {
				return err
			}
			switch isAdded, isMember := index < len(request.Add), slices.Contains(user.Groups, name); {
			case isAdded == isMember:
				continue
			case !isAdded:
				user.Groups, members = omitName(user.Groups, name), omitName(members, user.Name)
				changes = append(changes, "-"+user.Name)
			case len(user.Groups) >= MaxGroupsPerUser:
				return api.Refusef(api.CodeTooLarge, "User %s has reached the limit of %d groups.", user.Name, MaxGroupsPerUser)
			default:
				user.Groups, members = append(slices.Clip(user.Groups), name), append(members, user.Name)
				changes = append(changes, "+"+user.Name)
			}
			writeMember(txn, user)
		}
		described = describeGroup(group, members)
		auditMembership(txn, caller, group, changes)
		return nil
	}); err != nil {
		return api.Group{}, err
	}
	s.logger.Info("group edited", "actor", caller.Name, "group", name, "changes", changes)
	return described, nil
}

// openGroup rewrites the group's record, so that txn conflicts with every other change of its members or roles.
func openGroup(txn *state.Txn, name string, mayCreate bool) (state.Group, error) {
	group, exists := state.GroupKey(name).Get(txn)
	if _, isUser := state.UserKey(name).Get(txn); isUser {
		return group, api.Refusef(api.CodeConflict, "%s is a user, and a group cannot have a user's name.", name)
	}
	if !exists && !mayCreate {
		return group, api.Refusef(api.CodeNotFound, "Group %s does not exist.", name)
	}
	group.Name = name
	state.GroupKey(name).Put(txn, group)
	return group, nil
}

func refuseGroupName(reader state.Reader, userName string) error {
	if _, exists := state.GroupKey(userName).Get(reader); exists {
		return api.Refusef(api.CodeConflict, "%s is a group, and a user cannot have a group's name.", userName)
	}
	return nil
}

// setGroupRole requires that txn has read group.
func setGroupRole(txn *state.Txn, group state.Group, repository string, role state.Role) {
	group.Roles = replaceRole(group.Roles, repository, role)
	state.GroupKey(group.Name).Put(txn, group)
	for _, name := range listMembersByGroup(txn.GetView())[group.Name] {
		user, _ := state.UserKey(name).Get(txn)
		writeMember(txn, user)
	}
}

// writeMember stores user with the roles of their groups, and returns the stored record.
func writeMember(txn *state.Txn, user state.User) state.User {
	user.GroupRoles = map[string]state.Role{}
	for _, name := range user.Groups {
		group, _ := state.GroupKey(name).Get(txn)
		for repository, role := range group.Roles {
			user.GroupRoles[repository] = max(user.GroupRoles[repository], role)
		}
	}
	state.UserKey(user.Name).Put(txn, user)
	return user
}

// auditMembership writes to the log of each repository in which a role or a rule can depend on group.
func auditMembership(txn *state.Txn, caller state.Caller, group state.Group, changes []string) {
	for repository := range state.Repositories.Scan(txn.GetView()) {
		if len(changes) > 0 && (repository.RuleCount > 0 || group.Roles[repository.Name] != state.RoleNone) {
			txn.AppendAudit(repository.Name, api.AuditEntry{
				Time: getCurrentTime(), Actor: caller.Name, Action: ActionEditGroup,
				Detail: fmt.Sprintf("group %s: %s", group.Name, strings.Join(changes, " ")),
			})
		}
	}
}

func listMembersByGroup(view *state.View) map[string][]string {
	members := map[string][]string{}
	for user := range state.Users.Scan(view) {
		for _, name := range user.Groups {
			members[name] = append(members[name], user.Name)
		}
	}
	return members
}

func omitName(names []string, omitted string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == omitted })
}

// replaceRole returns a copy of roles with role in repository.
func replaceRole(roles map[string]state.Role, repository string, role state.Role) map[string]state.Role {
	replaced := map[string]state.Role{}
	maps.Copy(replaced, roles)
	if replaced[repository] = role; role == state.RoleNone {
		delete(replaced, repository)
	}
	return replaced
}

// describeRoles returns the highest role in each repository of sources.
func describeRoles(sources ...map[string]state.Role) map[string]api.Role {
	highest, described := map[string]state.Role{}, map[string]api.Role{}
	for _, roles := range sources {
		for repository, role := range roles {
			highest[repository] = max(highest[repository], role)
			described[repository] = api.Role(highest[repository].String())
		}
	}
	return described
}

func describeGroup(group state.Group, members []string) api.Group {
	slices.Sort(members)
	return api.Group{Name: group.Name, Members: append([]string{}, members...), Roles: describeRoles(group.Roles)}
}
