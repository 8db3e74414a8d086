"""Method 6. A module that is not in this folder is the same as method 5's."""

from fedeffect_frozen import method5

__path__ += method5.__path__
