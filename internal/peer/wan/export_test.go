package wan

// PrefersTCP reports the current choice of the carrierChooser of class.
func (p *Path) PrefersTCP(class Class) bool { return p.choosers[class].prefersTCP.Load() }
