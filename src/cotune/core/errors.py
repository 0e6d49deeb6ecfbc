"""Errors written for a person. The command line prints them without a traceback."""


class CotuneError(Exception):
    """Something could not be done; the message says what and why."""


class InputError(CotuneError):
    """A file, option or argument is wrong; the message names it and the cause."""


class Unlike(CotuneError):
    """This worker's update differs from those of the workers before it. It ends only itself."""


class Unsound(CotuneError):
    """It ends the job on every rank, and none may save its weights."""


class WeightsDiffer(Unsound):
    """Workers that must hold the same weights do not, so nobody can tell whose are right."""
